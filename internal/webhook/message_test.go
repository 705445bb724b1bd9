package webhook

import (
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/notification"
	"github.com/stretchr/testify/require"
)

var testEvent = Event{
	Name: "ObjectCreated:Put", Time: time.Unix(1800000000, 0).In(time.FixedZone("", 3600)), Position: 0xab,
	ConfigurationID: "thumbnails", Bucket: "photos", Key: "alice/red flower+é.jpg", VersionID: "v1", HasContent: true,
	ETag: "d41d8cd9", PrincipalID: "alice", SourceAddress: "192.0.2.1", RequestID: "request",
}

func TestRecordHasTheStructureOfS3(t *testing.T) {
	require.JSONEq(t, `{"Records":[{
		"eventVersion":"2.1","eventSource":"aws:s3","awsRegion":"us-east-1","eventTime":"2027-01-15T08:00:00.000Z","eventName":"ObjectCreated:Put",
		"userIdentity":{"principalId":"alice"},"requestParameters":{"sourceIPAddress":"192.0.2.1"},"responseElements":{"x-amz-request-id":"request","x-amz-id-2":""},
		"s3":{"s3SchemaVersion":"1.0","configurationId":"thumbnails","bucket":{"name":"photos","ownerIdentity":{"principalId":"kavrel"},"arn":"arn:aws:s3:::photos"},
		"object":{"key":"alice/red+flower%2B%C3%A9.jpg","size":0,"eTag":"d41d8cd9","versionId":"v1","sequencer":"00000000000000AB"}}}]}`,
		string(NewMessage(testEvent).body))
	removal := Event{Name: "ObjectRemoved:Delete", Key: "k", SizeBytes: 5, ETag: "e"}
	require.Contains(t, string(NewMessage(removal).body), `"object":{"key":"k","sequencer":"0000000000000000"}`)
	require.JSONEq(t, `{"Records":[],"Service":"Kavrel","Event":"kavrel:Gap","Reason":"overflow","Bucket":"photos","Shard":7,"Sequencer":"0000000000000001","StartTime":"2027-01-15T08:00:00.000Z","Time":"2027-01-15T09:00:00.000Z"}`,
		string(NewGapMessage(Gap{Reason: "overflow", Bucket: "photos", Shard: 7, Position: 1, StartTime: testEvent.Time, EndTime: testEvent.Time.Add(time.Hour)}).body))

	require.Equal(t, NewMessage(testEvent).id, NewMessage(testEvent).id)
	require.NotEqual(t, NewMessage(testEvent).id, NewMessage(removal).id)
}

func TestSequencersCompareLikePositions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawPosition := func() uint64 { return random.Uint64() >> random.IntN(64) }
	for range 5000 {
		a, b := drawPosition(), drawPosition()
		require.Equal(t, cmp.Compare(a, b), strings.Compare(formatSequencer(a), formatSequencer(b)))
	}
}

func FuzzClientLibraryReadsTheKey(f *testing.F) {
	f.Add("a b/+%2F\"\n\xff")
	f.Fuzz(func(t *testing.T, key string) {
		var document notification.Info
		require.NoError(t, json.Unmarshal(NewMessage(Event{HasContent: true, Key: key, PrincipalID: key, SizeBytes: 3}).body, &document))
		require.Len(t, document.Records, 1)
		actual, err := url.QueryUnescape(document.Records[0].S3.Object.Key)
		require.NoError(t, err)
		require.Equal(t, key, actual)
		require.EqualValues(t, 3, document.Records[0].S3.Object.Size)
	})
}
