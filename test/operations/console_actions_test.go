package operations

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/audit"
)

// confirmDialog clicks the dialog's confirmation once it is offered, and waits for the text expected.
func (b *browser) confirmDialog(expected string) {
	b.t.Helper()
	b.waitFor("(e => e.checkVisibility() && !e.disabled && (e.click(), true))(document.querySelector('#dialog-confirm'))")
	b.waitForText("#dialog", expected)
}

func (b *browser) closeDialog() {
	b.t.Helper()
	b.waitFor("document.querySelector('#dialog-close').click(), !document.querySelector('#dialog').open")
}

func TestConsoleCreatesAndDeletesBuckets(t *testing.T) {
	t.Parallel()
	f, waitForRecord := startAuditedConsole(t, 3)
	accessKey := f.GetConfig().Credentials.AccessKey
	f.clickAction("create-bucket", "")
	f.typeText("#dialog [name=bucket]", markupText)
	f.confirmDialog("InvalidBucketName")
	f.typeText("#dialog [name=bucket]", "videos ")
	f.typeText("#dialog [name=depth]", "2")
	f.confirmDialog("Created bucket videos.")
	f.closeDialog()
	require.Regexp(t, `videos +0 +0 B +2 `, f.runCommand("bucket", "list"))
	waitForRecord(audit.Record{AccessKeyID: accessKey, Operation: "admin:console/bucket/create", Change: `"name":"videos"`, Status: 200})

	f.clickAction("delete-bucket", bucketName)
	f.confirmDialog("BucketNotEmpty")
	f.closeDialog()
	waitForRecord(audit.Record{AccessKeyID: accessKey, Operation: "admin:console/bucket/delete", Change: bucketName, ErrorCode: "Failed"})
	_, err := f.GetNode(0).RunAdminCommand(t.Context(), "bucket", "delete", bucketName, "--yes")
	require.ErrorContains(t, err, "BucketNotEmpty")

	f.clickAction("delete-bucket", "videos")
	f.waitForText("#dialog", "This deletes the bucket")
	// The focus is not on the confirmation.
	f.pressKey("Enter")
	f.waitFor("!document.querySelector('#dialog').open")
	require.Contains(t, f.runCommand("bucket", "list"), "videos")
	f.clickAction("delete-bucket", "videos")
	f.confirmDialog("Deleted bucket videos.")
	waitForRecord(audit.Record{AccessKeyID: accessKey, Operation: "admin:console/bucket/delete", Change: "videos", Status: 200})

	f.runCommand("bucket", "create", "music")
	f.runCommand("bucket", "delete", "music", "--yes")
	require.NotRegexp(t, "videos|music", f.runCommand("bucket", "list"))
}

func TestConsoleCreatesAndRevokesKeys(t *testing.T) {
	t.Parallel()
	f, waitForRecord := startAuditedConsole(t, 3)
	rootKey := f.GetConfig().Credentials.AccessKey
	f.resize(390, 844)
	f.clickAction("create-key", "")
	f.typeText("#dialog [name=buckets]", " , ")
	f.confirmDialog("Buckets is empty")
	for name, value := range map[string]string{"label": markupText, "buckets": bucketName + ", later", "prefix": "key1", "days": "90"} {
		f.typeText("#dialog [name="+name+"]", value)
	}
	f.saveScreenshot("phone-create-key")
	f.confirmDialog(`Bucket "later" does not exist`)
	f.saveScreenshot("phone-secret")
	var shown struct{ Result struct{ Value string } }
	f.call("Runtime.evaluate", map[string]any{"expression": `document.querySelector("#dialog pre").textContent`}, &shown)
	var accessKey, secretKey string
	requireResult(fmt.Sscanf(shown.Result.Value, "AWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s", &accessKey, &secretKey))(t)
	f.closeDialog()
	require.NoError(t, f.checkExpression(fmt.Sprintf("!document.body.textContent.includes(%q)", secretKey)))
	// An empty secret_key would stand between these two fields.
	waitForRecord(audit.Record{AccessKeyID: rootKey, Operation: "admin:console/key/create", Change: `"access_key":"` + accessKey + `","name"`, Status: 200})

	var keys []adminapi.Key
	require.NoError(t, json.Unmarshal([]byte(f.runCommand("key", "list", "--json")), &keys))
	require.Len(t, keys, 1)
	require.InDelta(t, 90*24*3600_000, keys[0].ExpiresUnixMilli-keys[0].CreatedUnixMilli, float64(waitTimeout.Milliseconds()))
	keys[0].CreatedUnixMilli, keys[0].ExpiresUnixMilli = 0, 0
	require.Equal(t, adminapi.Key{AccessKey: accessKey, Name: markupText, Buckets: []string{bucketName, "later"}, Prefixes: []string{"key1"}, IsReadOnly: true}, keys[0])
	client := s3.New(f.client.Options(), func(options *s3.Options) {
		options.Credentials = newS3Client("", accessKey, secretKey, nil).Options().Credentials
	})
	requireResult(readObject(t.Context(), client, "key1", nil))(t)

	f.clickAction("revoke-key", accessKey)
	f.confirmDialog("Revoked " + accessKey)
	_, err := readObject(t.Context(), client, "key1", nil)
	require.ErrorContains(t, err, "InvalidAccessKeyId")
	waitForRecord(audit.Record{AccessKeyID: rootKey, Operation: "admin:console/key/revoke", Change: accessKey, Status: 200})
}

func TestConsoleRefusesKeysWithRightsThatItsFormLacks(t *testing.T) {
	t.Parallel()
	f, waitForRecord := startAuditedConsole(t, 3)
	for _, request := range []string{
		`{configure: true}`, `{publish: true}`, `{ambiguous_sigv2: true}`, `{replicate: true, read_only: true, buckets: ["` + bucketName + `"]}`,
	} {
		f.waitForPromise(fmt.Sprintf(`import("./assets/privilege.js").then(({callPrivileged}) => callPrivileged("key/create", %s))
			.then(() => "created", (error) => error.message.split("; ").at(-1))`, request), "use `kavrel key create`")
	}
	waitForRecord(audit.Record{Operation: "admin:console/key/create", Status: 403, ErrorCode: "AccessDenied"})
	require.JSONEq(t, "[]", f.runCommand("key", "list", "--json"))
}

func TestConsoleSetsMaintenanceAndDrainsWithTheChecksOfTheCommands(t *testing.T) {
	t.Parallel()
	f, waitForRecord := startAuditedConsole(t, 3)
	const refusal = "2 active storage nodes would remain"
	_, err := f.GetNode(0).RunAdminCommand(t.Context(), "node", "drain", "node2")
	require.ErrorContains(t, err, refusal)
	f.clickAction("drain", "node2")
	f.waitForText("#dialog .failure", refusal)
	require.NoError(t, f.checkExpression("document.querySelector('#dialog-confirm').hidden"))
	f.closeDialog()
	f.waitForPromise(`import("./assets/privilege.js").then((m) => m.callPrivileged("node/drain", { node: "node2", set: true })).catch((e) => String(e.message.includes("`+refusal+`")))`, "true")

	require.NoError(t, f.WaitHealed(t.Context(), waitTimeout))
	f.clickAction("start-maintenance", "node2")
	f.waitForText("#dialog", "It is safe to stop node2 now.")
	f.confirmDialog("Maintenance of node2 is on.")
	f.closeDialog()
	waitForRecord(audit.Record{AccessKeyID: f.GetConfig().Credentials.AccessKey, Operation: "admin:console/node/maintenance", Change: `{"node":"node2","set":true}`, Status: 200})
	require.NoError(t, f.GetNode(2).Stop())
	f.clickAction("start-maintenance", "node1")
	f.waitForText("#dialog .failure", "Do not stop node1 now: 5 groups")
	f.waitFor("document.querySelector('#nodes').scrollIntoView(), true")
	f.saveScreenshot("maintenance")
	f.closeDialog()
	require.NoError(t, f.GetNode(2).Start(t.Context()))
	f.clickAction("end-maintenance", "node2")
	f.confirmDialog("Maintenance of node2 is off.")
	f.closeDialog()
	require.NotContains(t, f.runCommand("node", "list"), "maintenance")

	require.NoError(t, requireResult(f.AddNode(t.Context()))(t).WaitReady(t.Context()))
	f.runCommand("wait-healed", "--moves", "--timeout", waitTimeout.String())
	f.clickAction("drain", "node1")
	f.waitFor(`/This moves [1-5] replicas with/.test(document.querySelector('#dialog').textContent)`)
	f.confirmDialog("node1 is draining.")
	f.closeDialog()
	f.waitForText("#nodes", "drained, safe to stop and remove")
	f.clickAction("cancel-drain", "node1")
	f.confirmDialog("node1 is no longer draining.")
	require.NotContains(t, f.runCommand("node", "list"), "drain")
}

func TestConsoleRefusesChangesWithoutThePrivilege(t *testing.T) {
	t.Parallel()
	f, waitForRecord := startAuditedConsole(t, 1)
	const createBucket = `fetch(%q, { method: "POST", body: '{"name":"forged"}', credentials: "include", mode: "no-cors" }).then((r) => String(r.status), () => "0")`
	target := "https://" + f.GetNode(0).AdminAddress + "/console/bucket/create"
	f.waitForPromise(fmt.Sprintf(createBucket, target), "403")
	waitForRecord(audit.Record{Operation: "admin:console/bucket/create", Status: 403, ErrorCode: "AccessDenied"})
	for _, path := range []string{"node/remove", "cluster/export", "console/link"} {
		f.waitForPromise(fmt.Sprintf(`import("./assets/privilege.js").then((m) => m.callPrivileged(%q, {})).catch((e) => e.message)`, path), "404 page not found\n")
	}

	f.putContent("page", "text/html", []byte("<p>uploaded"))
	f.openURL(requireResult(s3.NewPresignClient(f.client).PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: new(bucketName), Key: new("page")}))(t).URL)
	f.waitForText("p", "uploaded")
	f.waitForPromise(fmt.Sprintf(createBucket, target), "0")
	require.NotContains(t, f.runCommand("bucket", "list"), "forged")
}

func TestConsoleOffersNoChangeOverPlainHTTP(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	handler, url := serveConsole(t, makeLargeStatus(3, 6))
	b.openURL(strings.Replace(url, "127.0.0.1", insecureHostName, 1) + "/" + handler.IssueLinkFragment("root"))
	b.waitForText("#privilege", "need a login over HTTPS")
	b.clickAction("create-key", "")
	b.waitForText("#dialog .failure", "need a login over HTTPS")
	require.NoError(t, b.checkExpression("document.querySelector('#dialog-confirm').hidden"))
}
