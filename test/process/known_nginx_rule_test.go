package process

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueAppendedPathRuleOfNginxMissesTheSDKForCpp(t *testing.T) {
	runEditedNginx(t, appendNginxRule("if ($uri ~ ^/absent/) { return 410; }"), func(endpoint string) {
		var violation error
		if status := fetchStatusAsSDKForCpp(t, http.DefaultClient, http.MethodGet, endpoint+"/absent/key"); status != http.StatusGone {
			violation = fmt.Errorf("the request passed the rule and got status %d", status)
		}
		knownissues.ExpectFailure(t, violation)
	})
}
