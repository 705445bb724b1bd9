// The token that lets this page browse and make changes for a limited time. Unlike a cookie, localStorage belongs to one port.
import { getElement, updateText } from "./format.js";

const tokenHeader = "Kavrel-Privilege-Token";
const storageKey = "privilege";

const loadPrivilege = () => JSON.parse(localStorage.getItem(storageKey)) ?? {};

// savePrivilege takes the headers of the response to a login or logout.
export function savePrivilege(headers) {
  const expiryTime = Date.now() + 1000 * headers.get("Kavrel-Privilege-Seconds");
  localStorage.setItem(storageKey, JSON.stringify(headers.has(tokenHeader) ? { token: headers.get(tokenHeader), expiryTime } : {}));
}

// describeMissingPrivilege returns "" while the page has the privilege.
export function describeMissingPrivilege() {
  const { token, expiryTime } = loadPrivilege();
  if (!token) return "Browsing and changes need a login over HTTPS or on localhost.";
  return Date.now() < expiryTime ? "" : "Log out and in again to browse or make changes.";
}

export function renderPrivilege() {
  const endTime = new Date(loadPrivilege().expiryTime).toLocaleTimeString([], { hour: "numeric", minute: "2-digit" });
  updateText(getElement("privilege"), describeMissingPrivilege() || `Browsing and changes are allowed until ${endTime}.`);
}

// callPrivileged returns the document with which the route console/PATH answers request.
export async function callPrivileged(path, request, signal) {
  const response = await fetch(`console/${path}`, { method: "POST", headers: { [tokenHeader]: loadPrivilege().token }, body: JSON.stringify(request), signal });
  await requireSuccess(response);
  return response.json();
}

export async function requireSuccess(response) {
  if (response.ok) return;
  throw new Error(response.headers.get("Content-Type") === "application/json" ? (await response.json()).error : await response.text());
}
