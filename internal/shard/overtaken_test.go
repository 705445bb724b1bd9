package shard

import (
	"testing"
	"time"

	"github.com/kavrel/kavrel/internal/model/object"
)

// newUnwatchedPut returns a Put of "key" that began age ago, and whose client may have left at once.
func (f *fixture) newUnwatchedPut(age time.Duration) *object.Command {
	command := f.newPut("key", 10)
	command.Put.TransferMillis, command.UnwatchedMillis = age.Milliseconds(), (age - object.OvertakeMargin).Milliseconds()
	return command
}

func TestUploadIsOvertakenOnlyByAPutThatBeganLater(t *testing.T) {
	f := newFixture(t)
	for age := 30 * time.Second; age >= 20*time.Second; age -= 500 * time.Millisecond {
		f.requireSuccess(f.newUnwatchedPut(age))
	}
	f.requireFailure(f.newUnwatchedPut(20500*time.Millisecond), object.ErrUploadOvertaken)
}

func TestUploadIsOvertakenByAVersionThatAnEarlierPutHasReplaced(t *testing.T) {
	f := newFixture(t)
	f.put("key", 10)
	f.finishSlowPut("key", time.Minute)
	f.requireFailure(f.newUnwatchedPut(20*time.Second), object.ErrUploadOvertaken)
}

func TestUploadIsOvertakenByTheCompletionOfAnEarlierMultipartUpload(t *testing.T) {
	f := newFixture(t)
	id := f.createUpload("key")
	part := f.putPart("key", id, 1, f.newContent(10))
	f.now = f.now.Add(time.Minute)
	f.requireSuccess(f.newComplete("key", id, part))
	f.requireFailure(f.newUnwatchedPut(20*time.Second), object.ErrUploadOvertaken)
}

func TestUploadIsNotOvertakenByEqualDataAndAttributes(t *testing.T) {
	f := newFixture(t)
	newPut := func(age time.Duration, owner string) *object.Command {
		command := f.newUnwatchedPut(age)
		command.Put.ETag, command.Put.Attributes.Metadata.User = "etag", map[string]string{"owner": owner}
		return command
	}
	for age := 10 * time.Second; age <= 30*time.Second; age += 10 * time.Second {
		f.requireSuccess(newPut(age, "first"))
	}
	f.requireFailure(newPut(20*time.Second, "second"), object.ErrUploadOvertaken)
	f.delete("key", 0)
	f.requireFailure(newPut(20*time.Second, "first"), object.ErrUploadOvertaken)
}

func TestPartIsNotOvertakenByEqualData(t *testing.T) {
	f := newFixture(t)
	id := f.createUpload("key")
	newPart := func(etag string) *object.Command {
		return f.newCommand("key", object.Command{UnwatchedMillis: 20_000, PutPart: &object.PutPart{UploadID: id, Number: 1, Content: f.newContent(10), ETag: etag}})
	}
	f.requireSuccess(newPart("first"))
	f.requireSuccess(newPart("first"))
	f.requireFailure(newPart("second"), object.ErrUploadOvertaken)
}
