package operations

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"image"
	"image/png"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/audit"
	"github.com/kavrel/kavrel/internal/localcluster"
)

func quoteJavaScript(text string) string {
	quoted, _ := json.Marshal(text) // Every string is encodable.
	return string(quoted)
}

// clickAction waits for the enabled button with that action and argument, and clicks it.
func (b *browser) clickAction(action, argument string) {
	b.t.Helper()
	b.waitFor(fmt.Sprintf(`[...document.querySelectorAll("[data-action=%s]:enabled")].find((e) => (e.dataset.argument ?? "") === %s).click(), true`,
		action, quoteJavaScript(argument)))
}

// waitForPromise evaluates expression once, and waits until its promise has the value expected.
func (b *browser) waitForPromise(expression, expected string) {
	b.t.Helper()
	var evaluation struct{ Result struct{ Value any } }
	b.call("Runtime.evaluate", map[string]any{"expression": expression, "awaitPromise": true}, &evaluation)
	require.Equal(b.t, expected, evaluation.Result.Value, expression)
}

// startAuditedConsole returns a fixture of nodeCount nodes, and a function that waits for a record in the first one's audit log.
func startAuditedConsole(t *testing.T, nodeCount int) (f *consoleFixture, waitForRecord func(expected audit.Record)) {
	path := filepath.Join(t.TempDir(), "audit.log")
	f = startConsoleFixture(t, nodeCount, 4, func(node *localcluster.Node) {
		if node.Index == 0 {
			node.ExtraFlags = []string{"--audit-log", path}
		}
	})
	return f, func(expected audit.Record) {
		t.Helper()
		waitUntil(t, func() error {
			log := requireResult(os.ReadFile(path))(t)
			for line := range bytes.Lines(log) {
				var record audit.Record
				if json.Unmarshal(line, &record) == nil && strings.Contains(record.Change, expected.Change) {
					if record.Time, record.Address, record.Change = expected.Time, "", expected.Change; record == expected {
						return nil
					}
				}
			}
			return fmt.Errorf("the audit log lacks %+v:\n%s", expected, log)
		})
	}
}

func (f *consoleFixture) putContent(key, contentType string, content []byte) {
	f.t.Helper()
	requireResult(f.client.PutObject(f.t.Context(), &s3.PutObjectInput{
		Bucket: new(bucketName), Key: &key, Body: bytes.NewReader(content), ContentType: &contentType,
		ContentDisposition: new("inline"), Metadata: map[string]string{"note": markupText},
	}))(f.t)
}

// openObject clicks through the listings from the bucket's root to key.
func (f *consoleFixture) openObject(key string) {
	f.t.Helper()
	f.clickAction("browse", bucketName)
	for index, character := range key {
		if character == '/' {
			f.clickAction("open-prefix", key[:index+1])
		}
	}
	f.clickAction("open-object", key)
	f.waitForText("#preview", "Download")
}

func TestConsoleBrowsesEveryKindOfKey(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 3, 4, nil)
	keys := []string{
		"2026/fotó 1+1.txt", "/leading", "a//b", "a/../b", "./.", " spaces / ", "directory/", "%2F%zz?a=b&key=c#d", `back\slash`, "line\nbreak\r/\ttab",
		markupText, "photo\u202egpj.exe", "日本語/😀", "__proto__", strings.Repeat("\x01", 1024),
	}
	for index, key := range keys {
		f.putContent(key, "text/plain", fmt.Appendf(nil, "content %d.", index))
	}
	for index, key := range keys {
		f.openObject(key)
		f.waitForText("#preview pre", fmt.Sprintf("content %d.", index))
		f.waitForText("#preview dl", "x-amz-meta-note"+markupText)
		require.NoError(t, f.checkExpression("!document.querySelector('main img, main b')"))
	}
	f.waitForText("#entries", `photo\u202egpj.exe`)
	f.resize(390, 844)
	f.waitFor(hasNoHorizontalScroll)

	for index := range 101 {
		f.putContent(fmt.Sprintf("many/%03d/a", index), "text/plain", nil)
	}
	f.typeText("#prefix-form input", "many/")
	f.pressKey("Enter")
	f.waitForText("#entries", "099/")
	f.clickAction("next-page", "")
	f.waitFor("(e => e.rows.length === 2 && e.rows[1].textContent === '100/')(document.querySelector('#entries')) && document.querySelector('#next-page').disabled")
	f.clickAction("previous-page", "")
	f.waitForText("#entries", "000/")
	f.typeText("#prefix-form input", "05")
	f.pressKey("Enter")
	f.waitFor("(e => e.rows.length === 11 && e.rows[1].textContent === '050/')(document.querySelector('#entries'))")
	f.openObject("many/050/a")
	f.waitForText("#preview", "The object is empty.")

	f.waitFor("document.querySelector('#logout').click(), true")
	f.waitFor("!document.querySelector('#browser').textContent.includes('many') && localStorage.privilege === '{}'")
}

func makeWAV(seconds int) []byte {
	const sampleRate = 8000
	order, size := binary.LittleEndian, uint32(seconds*sampleRate)
	content := append(order.AppendUint32([]byte("RIFF"), 36+size), "WAVEfmt "...)
	// The format is PCM with one channel of 8 bits.
	for _, field := range []uint32{16, 1<<16 | 1, sampleRate, sampleRate, 8<<16 | 1} {
		content = order.AppendUint32(content, field)
	}
	return append(order.AppendUint32(append(content, "data"...), size), make([]byte, size)...)
}

func TestConsolePreviewsAndDownloads(t *testing.T) {
	t.Parallel()
	f, waitForRecord := startAuditedConsole(t, 3)
	const key, size = `2026/fotó "1".bin`, 9 << 20
	picture, content := image.NewGray(image.Rect(0, 0, 640, 200)), make([]byte, size)
	requireResult(rand.NewChaCha8([32]byte{}).Read(content))(t)
	copy(picture.Pix, content)
	var encoded bytes.Buffer
	require.NoError(t, png.Encode(&encoded, picture))
	f.putContent("2026/IMG_1.PNG", "application/octet-stream", encoded.Bytes())
	f.putContent("2026/sound", "audio/wav", makeWAV(60))
	f.putContent("2026/large.log", "text/plain", bytes.Repeat([]byte("a"), 1<<20))
	f.putContent(key, "application/octet-stream", content)

	f.openObject("2026/IMG_1.PNG")
	f.waitFor("document.querySelector('#preview img').naturalWidth === 640")
	f.saveScreenshot("browse")
	f.resize(390, 844)
	f.waitFor("document.querySelector('#browser').scrollIntoView(), " + hasNoHorizontalScroll)
	f.saveScreenshot("phone-browse")
	f.openObject("2026/sound")
	f.waitFor("(e => e.duration === 60 && e.seekable.end(0) === 60)(document.querySelector('#preview audio'))")
	f.openObject("2026/large.log")
	f.waitForText("#preview", "The first 64 KiB are shown.")
	f.waitFor("document.querySelector('#preview pre').textContent.length === 65536")
	for contentType, text := range map[string]string{
		"text/plain": "\xff\xfef\x00\xf3\x00", `text/csv; Charset="ISO-8859-1"`: "f\xf3", "text/plain; charset=unknown": "fó",
	} {
		f.putContent("encoded", contentType, []byte(text))
		f.openObject("encoded")
		f.waitFor("document.querySelector('#preview pre').textContent === 'fó'")
	}

	directory := t.TempDir()
	f.call("Browser.setDownloadBehavior", map[string]any{"behavior": "allow", "downloadPath": directory}, new(any))
	f.openObject(key)
	f.waitForText("#preview", "This type has no preview.")
	f.waitFor("document.querySelector('#preview a').click(), true")
	waitUntil(t, func() error {
		// The browser replaces the quotes.
		downloaded, err := os.ReadFile(filepath.Join(directory, "fotó _1_.bin"))
		if err == nil && !bytes.Equal(content, downloaded) {
			err = fmt.Errorf("the file has %d bytes, which differ from the object's %d", len(downloaded), size)
		}
		return err
	})
	accessKey := f.GetConfig().Credentials.AccessKey
	waitForRecord(audit.Record{AccessKeyID: accessKey, Operation: "admin:console/list", Bucket: bucketName, Key: "2026/", Status: 200})
	waitForRecord(audit.Record{AccessKeyID: accessKey, Operation: "admin:console/content", Bucket: bucketName, Key: key, VersionID: "null", Status: 200, SentBytes: size})

	const fetchRange = `fetch(document.querySelector("#preview a").href, { headers: { Range: "bytes=-1" } })
		.then(async (r) => [r.status, r.headers.get("Content-Range"), r.ok && new Uint8Array(await r.arrayBuffer())].join())`
	f.waitForPromise(fetchRange, fmt.Sprintf("206,bytes %d-%[1]d/%d,%d", size-1, size, content[size-1]))
	f.putContent(key, "application/octet-stream", []byte("overwritten"))
	f.waitForPromise(fetchRange, "412,,false")
}

func TestUploadedContentDoesNotRunInTheConsole(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 1, 1, nil)
	f.call("Browser.setDownloadBehavior", map[string]any{"behavior": "deny"}, new(any))
	const (
		script = `localStorage.executed = true`
		page   = `<!doctype html><html><script>` + script + `</script></html>`
		svg    = `<svg xmlns="http://www.w3.org/2000/svg" onload="` + script + `"/>`
	)
	for _, test := range []struct{ key, storedType, content, expectedType, expectedPreview string }{
		{"page", "text/html", page, "text/plain", page},
		{"drawing", "image/svg+xml", svg, "text/plain", svg},
		{"xhtml", "Application/XHTML+XML; charset=utf-8", svg, "text/plain", svg},
		{"script", "text/javascript", script, "text/plain", script},
		{"a.pdf", "application/pdf", "%PDF-1.7", "application/octet-stream", "no preview"},
		{"sniffed", "unknown/unknown", page, "application/octet-stream", "no preview"},
		{"two-types", "image/png, text/html", page, "application/octet-stream", "no preview"},
		{"disguised.png", "image/png", svg, "image/png", "could not load or decode"},
	} {
		f.putContent(test.key, test.storedType, []byte(test.content))
		f.openObject(test.key)
		f.waitForText("#preview", test.expectedPreview)
		f.waitForPromise(`fetch(document.querySelector("#preview a").href).then((r) =>
			["Type", "Disposition", "Security-Policy"].map((name) => r.headers.get("Content-" + name).split(";")[0]) + "," + r.headers.get("X-Content-Type-Options"))`,
			test.expectedType+",attachment,sandbox,nosniff")
		f.waitForPromise(`import(document.querySelector("#preview a").href).then(() => "imported", () => "refused")`, "refused")

		var link struct{ Result struct{ Value string } }
		f.call("Runtime.evaluate", map[string]any{"expression": `document.querySelector("#preview a").href`}, &link)
		var navigation struct{ IsDownload bool }
		f.call("Page.navigate", map[string]any{"url": link.Result.Value}, &navigation)
		require.True(t, navigation.IsDownload, test.key)
		require.NoError(t, f.checkExpression("localStorage.executed === undefined && location.pathname === '/'"), test.key)
	}
}

// The browser sends the console's cookie to the S3 port of the same host too, where an uploaded page does run.
func TestPageOnTheS3PortCannotUseTheConsoleSession(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 1, 1, nil)
	f.putContent("page", "text/html", []byte("<p>uploaded"))
	f.openObject("page")
	var link struct{ Result struct{ Value string } }
	f.call("Runtime.evaluate", map[string]any{"expression": `document.querySelector("#preview a").href`}, &link)
	var saved struct{ Cookies []struct{ Value string } }
	f.call("Storage.getCookies", nil, &saved)

	page := requireResult(s3.NewPresignClient(f.client).PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: new(bucketName), Key: new("page")}))(t)
	f.openURL(page.URL)
	f.waitForText("p", "uploaded")
	f.waitFor("localStorage.length === 0 && document.cookie === ''")
	f.waitForPromise(fmt.Sprintf(`fetch(%q, { mode: "no-cors", credentials: "include" }).then(() => "loaded", () => "refused")`, link.Result.Value), "refused")
	// The error of a wrong signature can repeat the signed headers.
	f.waitForPromise(fmt.Sprintf(`fetch("/console/key" + location.search.replace("SignedHeaders=", "SignedHeaders=cookie%%3B"))
		.then((r) => r.text()).then((text) => [text.includes("SignatureDoesNotMatch"), text.includes(%q)].join())`, saved.Cookies[0].Value), "true,false")
}
