package siteapi

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

func FuzzReadRequest(f *testing.F) {
	f.Add(EncodeRequest(&Request{Source: "a/b", Put: &Version{Key: "key", Parts: []object.Part{{Size: 1}}}}))
	f.Add(EncodeRequest(&Request{Settings: &cluster.Bucket{Revision: 2, Policy: "{}"}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		request, encoded, err := ReadRequest(bytes.NewReader(data))
		if err != nil {
			return
		}
		require.True(t, bytes.HasPrefix(data, encoded))
		if request.Put != nil && request.Put.validate() == nil {
			require.Len(t, request.Put.Parts, request.Put.PartCount)
		}
	})
}

func TestFramesRevealEachChangeOfTheContent(t *testing.T) {
	content := []byte("the content")
	sent, err := io.ReadAll(FrameContent(bytes.NewReader(content), 0, int64(len(content))))
	require.NoError(t, err)
	receive := func(data []byte) ([]byte, error) {
		return io.ReadAll(VerifyFrames(iotest.OneByteReader(bytes.NewReader(data)), 0, int64(len(content))))
	}
	received, err := receive(sent)
	require.NoError(t, err)
	require.Equal(t, content, received)
	for index := range sent {
		changed := bytes.Clone(sent)
		changed[index]++
		for _, data := range [][]byte{changed, sent[:index], append(bytes.Clone(sent), 0)} {
			_, err := receive(data)
			require.ErrorIs(t, err, object.ErrBadDigest)
		}
	}
}

// FuzzVerifyFrames changes one byte, and expects exactly the frames before it.
func FuzzVerifyFrames(f *testing.F) {
	f.Add(uint32(2*frameBytes+1), uint32(frameBytes+hashBytes), uint32(7))
	f.Add(uint32(frameBytes), uint32(frameBytes), uint32(0))
	f.Fuzz(func(t *testing.T, size, changedIndex, start uint32) {
		content, offset := bytes.Repeat([]byte{1}, int(size%(3*frameBytes))+1), int64(start)
		end := offset + int64(len(content))
		sent, err := io.ReadAll(FrameContent(bytes.NewReader(content), offset, end))
		require.NoError(t, err)
		require.Len(t, sent, int(GetFramedSize(end-offset)))
		received, err := io.ReadAll(VerifyFrames(bytes.NewReader(sent), offset, end))
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, received))
		_, err = io.ReadAll(VerifyFrames(bytes.NewReader(sent), offset+1, end+1))
		require.ErrorIs(t, err, object.ErrBadDigest)

		index := int(changedIndex) % len(sent)
		sent[index]++
		received, err = io.ReadAll(VerifyFrames(bytes.NewReader(sent), offset, end))
		require.ErrorIs(t, err, object.ErrBadDigest)
		require.Len(t, received, index/(frameBytes+hashBytes)*frameBytes)
	})
}

func TestSourceSetsNoSettingThatBelongsToTheDestination(t *testing.T) {
	bucket := &cluster.Bucket{Name: "copy", UndeleteDays: 90, ObjectLock: cluster.ObjectLock{IsEnabled: true}, Replica: &cluster.Replica{Source: "first", Approval: 1, MaxTerm: cluster.MaxSourceTerm}}
	expected := *bucket
	require.NoError(t, AdoptSettings(bucket, "second", true, &cluster.Bucket{
		Name: "photos", Revision: 5, Term: 1 << 30, UndeleteDays: 1, Versioning: cluster.VersioningSuspended, FormerSource: "first",
		Replication: &cluster.Replication{}, Policy: `["arn:aws:s3:::photos","arn:aws:s3:::photos/*"]`,
	}))
	require.NoError(t, AdoptSettings(bucket, "second", true, &cluster.Bucket{Revision: 4, IsPublicRead: true}))
	expected.Term, expected.Policy = cluster.MaxSourceTerm, `["arn:aws:s3:::copy","arn:aws:s3:::copy/*"]`
	expected.Replica = &cluster.Replica{Source: "first", Approval: 1, SettingsRevision: 5, MaxTerm: cluster.MaxSourceTerm, SettingDigests: bucket.Replica.SettingDigests}
	require.Equal(t, &expected, bucket)
}

func TestReplicaRenamesEverySpellingOfItsSourceInThePolicy(t *testing.T) {
	const template = `{"Statement": {"Sid": "a\"", "Effect": "Deny", "Principal": "*", "Action": "*", "Resource": [%s]}}`
	source := &cluster.Bucket{Name: "photos", Revision: 1}
	// PHP's json_encode escapes each slash.
	source.Policy = fmt.Sprintf(template, `"arn:aws:s3:::photos\/a\/*", "arn:aws:s3:::\u0070hotos", "arn:aws:s3:::photos/arn:aws:s3:::photos/*"`)
	bucket := &cluster.Bucket{Name: "copy", Replica: &cluster.Replica{}}
	require.NoError(t, AdoptSettings(bucket, "second", true, source))
	require.Equal(t, fmt.Sprintf(template, `"arn:aws:s3:::copy/a/*", "arn:aws:s3:::copy", "arn:aws:s3:::copy/arn:aws:s3:::photos/*"`), bucket.Policy)
}
