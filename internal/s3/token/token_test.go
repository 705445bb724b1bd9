package token

import (
	"errors"
	"math"
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const now = 1_800_000_000_000

var (
	testParent  = &cluster.AccessKey{ID: "PARENT", Secret: "secret of the parent"}
	testSession = Session{Subject: "alice", Policy: `{"Statement":[]}`, QuotaBytes: 1 << 30, ExpiresUnixMilli: now + 3600_000}
)

func issueCredentials(t testing.TB, parent *cluster.AccessKey, session Session) Credentials {
	credentials, err := Issue(parent, session, now)
	require.NoError(t, err)
	return credentials
}

func openCredentials(parent *cluster.AccessKey, credentials Credentials, nowUnixMilli int64) (Session, string, error) {
	token, err := Parse(credentials.SessionToken)
	if err != nil {
		return Session{}, "", err
	}
	return token.Open(parent, credentials.AccessKeyID, nowUnixMilli)
}

func TestEveryValidSessionOpensUntilItExpires(t *testing.T) {
	random, isIssued := rand.New(rand.NewPCG(1, 0)), map[string]bool{}
	drawSize := func(minimum, maximum int64) int64 {
		return []int64{minimum, maximum, minimum + random.Int64N(maximum-minimum)}[random.IntN(3)]
	}
	for range 2000 {
		parent := &cluster.AccessKey{ID: strings.Repeat("P", int(drawSize(1, maxParentIDBytes))), Secret: "secret"}
		expected := Session{
			Subject: strings.Repeat("s", int(drawSize(1, MaxSubjectBytes))), Policy: strings.Repeat("p", int(drawSize(0, MaxPolicyBytes))),
			QuotaBytes: drawSize(0, math.MaxInt64), ExpiresUnixMilli: now + drawSize(1, MaxLifetime.Milliseconds()),
		}
		credentials := issueCredentials(t, parent, expected)
		actual, secretKey, err := openCredentials(parent, credentials, expected.ExpiresUnixMilli-1)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, credentials.SecretAccessKey, secretKey)
		_, _, err = openCredentials(parent, credentials, expected.ExpiresUnixMilli)
		require.ErrorIs(t, err, ErrExpired)
		for _, text := range []string{credentials.AccessKeyID, credentials.SecretAccessKey, credentials.SessionToken} {
			require.Equal(t, text, url.QueryEscape(text))
			require.False(t, isIssued[text])
			isIssued[text] = true
		}
	}
}

func TestEveryChangeOfATokenIsRefused(t *testing.T) {
	credentials := issueCredentials(t, testParent, testSession)
	text := credentials.SessionToken
	decoded, err := tokenEncoding.DecodeString(text)
	require.NoError(t, err)
	require.NotContains(t, string(decoded), testSession.Subject)
	changed := []string{text + "A", text + "=", text + "\n", strings.Repeat("A", MaxTokenLength+1), issueCredentials(t, testParent, testSession).SessionToken}
	for index := range text {
		changed = append(changed, text[:index])
	}
	for bit := range 8 * len(decoded) {
		decoded[bit/8] ^= 1 << (bit % 8)
		changed = append(changed, tokenEncoding.EncodeToString(decoded))
		decoded[bit/8] ^= 1 << (bit % 8)
	}
	for _, credentials.SessionToken = range changed {
		_, secretKey, err := openCredentials(testParent, credentials, now)
		require.ErrorIs(t, err, ErrInvalid)
		require.Empty(t, secretKey)
	}
}

func TestSessionEndsWithItsParent(t *testing.T) {
	credentials := issueCredentials(t, testParent, testSession)
	for _, parent := range []*cluster.AccessKey{nil, {ID: testParent.ID, Secret: "another secret"}, {ID: "OTHER", Secret: testParent.Secret}} {
		_, _, err := openCredentials(parent, credentials, now)
		require.ErrorIs(t, err, ErrInvalid)
	}
	expiring := &cluster.AccessKey{ID: testParent.ID, Secret: testParent.Secret, ExpiresUnixMilli: now + 5}
	session, _, err := openCredentials(expiring, credentials, now)
	require.NoError(t, err)
	require.EqualValues(t, now+5, session.ExpiresUnixMilli)
	_, _, err = openCredentials(expiring, credentials, now+5)
	require.ErrorIs(t, err, ErrExpired)
	require.EqualValues(t, now+5, issueCredentials(t, expiring, testSession).ExpiresUnixMilli)
	_, err = Issue(expiring, testSession, now+5)
	require.ErrorIs(t, err, ErrExpired)
}

func TestInvalidSessionIsRefused(t *testing.T) {
	for name, change := range map[string]func(*Session){
		"no subject":     func(s *Session) { s.Subject = "" },
		"long subject":   func(s *Session) { s.Subject = strings.Repeat("s", MaxSubjectBytes+1) },
		"nested subject": func(s *Session) { s.Subject = "alice/private" },
		"line break":     func(s *Session) { s.Subject = "a\nb" },
		"invalid UTF-8":  func(s *Session) { s.Subject = "\xff" },
		"long policy":    func(s *Session) { s.Policy = strings.Repeat("p", MaxPolicyBytes+1) },
		"negative quota": func(s *Session) { s.QuotaBytes = -1 },
		"no lifetime":    func(s *Session) { s.ExpiresUnixMilli = now },
		"long lifetime":  func(s *Session) { s.ExpiresUnixMilli = now + MaxLifetime.Milliseconds() + 1 },
	} {
		session := testSession
		change(&session)
		_, err := Issue(testParent, session, now)
		require.ErrorIs(t, err, ErrInvalidSession, name)
	}
}

func TestUnknownFieldIsRefused(t *testing.T) {
	fields := map[int]any{1: "alice", 4: now + 1}
	_, _, err := openCredentials(testParent, sealContent(testParent, codec.Marshal(fields)), now)
	require.NoError(t, err)
	fields[5] = "a later restriction"
	_, _, err = openCredentials(testParent, sealContent(testParent, codec.Marshal(fields)), now)
	require.ErrorIs(t, err, ErrInvalid)
}

func FuzzParse(f *testing.F) {
	f.Add(issueCredentials(f, testParent, testSession).SessionToken)
	f.Fuzz(func(t *testing.T, text string) {
		token, err := Parse(text)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalid)
			return
		}
		require.Equal(t, text, tokenEncoding.EncodeToString(append(token.header, token.ciphertext...)))
		_, _, err = token.Open(&cluster.AccessKey{ID: token.ParentID, Secret: "unused secret"}, formatAccessKeyID(token.header[len(token.header)-saltBytes:]), now)
		require.ErrorIs(t, err, ErrInvalid)
	})
}

// The holder of a parent key can seal any content.
func FuzzContent(f *testing.F) {
	f.Add(codec.Marshal(&testSession))
	f.Fuzz(func(t *testing.T, content []byte) {
		session, _, err := openCredentials(testParent, sealContent(testParent, content), now)
		if err != nil {
			require.True(t, errors.Is(err, ErrInvalid) || errors.Is(err, ErrExpired), "error: %v", err)
			return
		}
		require.NoError(t, session.checkFields())
		require.Greater(t, session.ExpiresUnixMilli, int64(now))
	})
}

func BenchmarkToken(b *testing.B) {
	session := testSession
	session.Policy = strings.Repeat("p", MaxPolicyBytes)
	credentials := issueCredentials(b, testParent, session)
	b.Run("issue", func(b *testing.B) {
		for b.Loop() {
			issueCredentials(b, testParent, session)
		}
	})
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			_, _, err := openCredentials(testParent, credentials, now)
			require.NoError(b, err)
		}
	})
}
