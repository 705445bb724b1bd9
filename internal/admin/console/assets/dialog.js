// The dialog in which an action is confirmed, and then shows its outcome.
import { createElement, createProse, describeFailure, getElement } from "./format.js";
import { describeMissingPrivilege } from "./privilege.js";

const [dialog, form, content, state, confirmButton, closeButton] =
  ["dialog", "dialog-form", "dialog-content", "dialog-state", "dialog-confirm", "dialog-close"].map(getElement);

// shownAction is undefined while the dialog is closed, so that a late answer changes nothing.
let shownAction;

const showFailure = (text) => state.replaceChildren(createProse("span", text, "failure"));

export function closeDialog() {
  shownAction = undefined;
  content.replaceChildren();
  dialog.close();
}

// openDialog takes {title, verb, prepare, execute}. prepare returns the elements to show, and throws to refuse the action.
// execute gets the form's elements after the confirmation, and returns the elements that describe its outcome.
export async function openDialog(action) {
  shownAction = action;
  content.replaceChildren();
  [getElement("dialog-title").textContent, confirmButton.textContent, closeButton.textContent, state.textContent] = [action.title, action.verb, "Cancel", "Checking…"];
  confirmButton.hidden = true;
  dialog.showModal();
  try {
    if (describeMissingPrivilege()) throw new Error(describeMissingPrivilege());
    const elements = await action.prepare();
    if (shownAction !== action) return;
    content.append(...elements);
    content.querySelector("input")?.focus();
    [confirmButton.hidden, state.textContent] = [false, ""];
  } catch (error) {
    if (shownAction === action) showFailure(`This is not possible: ${describeFailure(error)}`);
  }
}

form.onsubmit = async (event) => {
  event.preventDefault();
  const action = shownAction;
  if (confirmButton.hidden || confirmButton.disabled) return;
  // The dialog stays open until the answer arrives, because that may hold a secret which is shown only once.
  [confirmButton.disabled, closeButton.disabled, state.textContent] = [true, true, "Waiting for the cluster…"];
  try {
    const elements = await action.execute(form.elements);
    if (shownAction !== action) return;
    content.replaceChildren(...elements);
    [confirmButton.hidden, closeButton.textContent, state.textContent] = [true, "Close", ""];
  } catch (error) {
    const isUnanswered = describeFailure(error) !== error.message;
    if (shownAction === action) showFailure(isUnanswered ? "The node does not answer. The change may still take effect." : `It failed: ${error.message}`);
  } finally {
    confirmButton.disabled = closeButton.disabled = false;
    if (confirmButton.hidden) closeButton.focus();
  }
};
closeButton.onclick = closeDialog;
// The browser closes the dialog at a second Escape, whatever oncancel does.
dialog.onclose = () => dialog.open || closeDialog();
dialog.oncancel = (event) => {
  event.preventDefault();
  if (!closeButton.disabled) closeDialog();
};

// createField returns a label with an input that has the given properties.
export function createField(text, properties) {
  const label = createElement("label", text);
  label.append(Object.assign(createElement("input"), properties));
  return label;
}

// createChoice returns a label with a select. options maps each value to its text.
export function createChoice(text, name, options) {
  const label = createElement("label", text);
  label.appendChild(Object.assign(createElement("select"), { name })).append(...Object.entries(options).map(([value, caption]) => new Option(caption, value)));
  return label;
}
