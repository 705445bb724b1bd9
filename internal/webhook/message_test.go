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
	Name: ObjectCreatedPut, Time: time.Unix(1800000000, 0).In(time.FixedZone("", 3600)), Position: Position{0xab, 2}, Region: "us-east-1",
	ConfigurationID: "thumbnails", Bucket: "photos", OwnerID: "owner", Key: "alice/red flower+é.jpg", VersionID: "v1",
	ETag: `"d41d8cd9"`, PrincipalID: "alice", SourceAddress: "192.0.2.1", RequestID: "request",
}

func buildMessage(t testing.TB, events ...Event) Message {
	message, err := NewMessage(events...)
	require.NoError(t, err)
	return message
}

func TestRecordHasTheStructureOfS3(t *testing.T) {
	require.JSONEq(t, `{"Records":[{
		"eventVersion":"2.1","eventSource":"aws:s3","awsRegion":"us-east-1","eventTime":"2027-01-15T08:00:00.000Z","eventName":"ObjectCreated:Put",
		"userIdentity":{"principalId":"alice"},"requestParameters":{"sourceIPAddress":"192.0.2.1"},"responseElements":{"x-amz-request-id":"request","x-amz-id-2":""},
		"s3":{"s3SchemaVersion":"1.0","configurationId":"thumbnails","bucket":{"name":"photos","ownerIdentity":{"principalId":"owner"},"arn":"arn:aws:s3:::photos"},
		"object":{"key":"alice/red+flower%2B%C3%A9.jpg","size":0,"eTag":"d41d8cd9","versionId":"v1","sequencer":"00000000000000AB00000002"}}}]}`,
		string(buildMessage(t, testEvent).body))
	removal := Event{Name: ObjectRemovedDelete, Key: "k", SizeBytes: 5, ETag: "e"}
	require.Contains(t, string(buildMessage(t, removal).body), `"object":{"key":"k","sequencer":"000000000000000000000000"}`)
	require.JSONEq(t, `{"Records":[],"Service":"Kavrel","Event":"kavrel:Gap","Shard":7,"StartTime":"2027-01-15T08:00:00.000Z","Time":"2027-01-15T09:00:00.000Z"}`,
		string(NewGapMessage(Gap{Shard: 7, StartTime: testEvent.Time, EndTime: testEvent.Time.Add(time.Hour)}).body))

	require.Equal(t, buildMessage(t, testEvent).id, buildMessage(t, testEvent).id)
	require.NotEqual(t, buildMessage(t, testEvent).id, buildMessage(t, removal).id)
	for _, count := range []int{0, MaxEventCount + 1} {
		_, err := NewMessage(make([]Event, count)...)
		require.Error(t, err)
	}
}

func TestSequencersCompareLikePositions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawPosition := func() Position {
		return Position{random.Uint64() >> (60 * random.IntN(2)) >> random.IntN(8), random.Uint32() >> random.IntN(33)}
	}
	for range 5000 {
		a, b := drawPosition(), drawPosition()
		require.Equal(t, cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.Index, b.Index)), strings.Compare(a.formatSequencer(), b.formatSequencer()))
	}
}

func FuzzClientLibraryReadsTheKey(f *testing.F) {
	f.Add("a b/+%2F\"\n\xff")
	f.Fuzz(func(t *testing.T, key string) {
		var document notification.Info
		require.NoError(t, json.Unmarshal(buildMessage(t, Event{Name: ObjectCreatedCopy, Key: key, PrincipalID: key, SizeBytes: 3}).body, &document))
		require.Len(t, document.Records, 1)
		actual, err := url.QueryUnescape(document.Records[0].S3.Object.Key)
		require.NoError(t, err)
		require.Equal(t, key, actual)
		require.EqualValues(t, 3, document.Records[0].S3.Object.Size)
	})
}
