package clients

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/notification"
	"github.com/stretchr/testify/require"
)

// readShellBlocks returns the sh blocks of a page of the manual.
func readShellBlocks(t *testing.T, page string) (blocks []string) {
	manual, err := os.ReadFile("../../docs/" + page)
	require.NoError(t, err)
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(manual), -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

type webhookDelivery struct {
	header http.Header
	body   []byte
}

func (d webhookDelivery) requireSignature(t *testing.T, commandOutput string) {
	key, err := base64.StdEncoding.DecodeString(regexp.MustCompile(`WEBHOOK_SECRET=whsec_(\S+)`).FindStringSubmatch(commandOutput)[1])
	require.NoError(t, err)
	mac := hmac.New(sha256.New, key)
	fmt.Fprintf(mac, "%s.%s.%s", d.header.Get("Webhook-Id"), d.header.Get("Webhook-Timestamp"), d.body)
	require.Contains(t, strings.Fields(d.header.Get("Webhook-Signature")), "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))
}

func TestDocumentedNotificationsAreSignedAndFiltered(t *testing.T) {
	requireProgram(t, "aws", "--version")
	t.Parallel()
	deliveries := make(chan webhookDelivery, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		deliveries <- webhookDelivery{r.Header, body}
	}))
	defer receiver.Close()
	s, blocks := startSite(t, t.TempDir()), readShellBlocks(t, "notifications.md")
	require.Len(t, blocks, 3)
	s.runCommands("kavrel bucket create photos")
	s.requireFailure(blocks[1], `Webhook "thumbnails" does not exist`)
	setURL := "RECEIVER_URL=" + receiver.URL + "/private-path\n"
	firstOutput := s.runCommands(setURL + blocks[0])
	require.NotContains(t, s.runCommands(blocks[1]), "private-path")
	require.JSONEq(t, `{"QueueConfigurations": [{"Id": "kavrel-rule-1", "QueueArn": "arn:kavrel:sqs::thumbnails:webhook", "Events": ["s3:ObjectCreated:*"],
		"Filter": {"Key": {"FilterRules": [{"Name": "suffix", "Value": ".jpg"}]}}}]}`, s.runCommands("aws s3api get-bucket-notification-configuration --bucket photos"))
	s.requireFailure("kavrel webhook remove thumbnails", "names webhook")
	secondOutput := s.runCommands(setURL + `kavrel webhook add thumbnails --url "$RECEIVER_URL" --replace --rotate-secret`)

	s.requireStatus(http.StatusOK, "PUT", "/ignored.txt", "text")
	s.requireStatus(http.StatusOK, "PUT", "/small.jpg", "photo")
	s.runCommands("head -c 9000000 /dev/zero | aws s3 cp - 's3://photos/a large.jpg'", "aws s3api copy-object --bucket photos --key copy.jpg --copy-source photos/small.jpg")
	actual := map[string]string{}
	for len(actual) < 3 {
		select {
		case delivery := <-deliveries:
			delivery.requireSignature(t, firstOutput)
			delivery.requireSignature(t, secondOutput)
			var document notification.Info
			require.NoError(t, json.Unmarshal(delivery.body, &document))
			record := document.Records[0]
			require.Equal(t, s.AccessKey, record.UserIdentity.PrincipalID)
			require.Regexp(t, `^127\.[0-9.]+$`, record.RequestParameters["sourceIPAddress"])
			actual[record.S3.Object.Key] = fmt.Sprint(record.EventName, " ", record.S3.Object.Size)
		case <-time.After(time.Minute):
			t.Fatalf("received only %v", actual)
		}
	}
	require.Equal(t, map[string]string{
		"small.jpg": "ObjectCreated:Put 5", "copy.jpg": "ObjectCreated:Copy 5", "a+large.jpg": "ObjectCreated:CompleteMultipartUpload 9000000",
	}, actual)
	require.Contains(t, s.runCommands("kavrel status"), "Webhook  thumbnails")
	s.runCommands(blocks[2])
	require.JSONEq(t, "[]", s.runCommands("kavrel webhook list --json"))
}
