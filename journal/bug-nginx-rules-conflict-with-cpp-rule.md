# An operator's nginx rules conflicted with the rule for the C++ SDK

**Found by** an independent test of the [nested location](bug-nginx-rule-for-cpp-has-side-effects.md). No release had that rule.

- With `limit_except` in `location /`, the connection stayed open, and libcurl's resent DELETE removed a newer object.
- An `if` with `return 403` after the SDK's rule did not apply to that SDK.

**Cause.** nginx runs no `if` of a location for the methods that its `limit_except` limits. `rewrite ... last` ends the location's rules.

| Option | Assessment |
|---|---|
| Move the SDK's rule to the server block | That SDK would skip the operator's `limit_except` and every `if` of the location. |
| Also add `Connection: close` with `add_header` | It drops inherited headers, and does not help with HTTP/2. |
| Ship a `limit_except` that allows all of S3's methods | Chosen. nginx refuses to load a second one. |

**Fix.** That `limit_except`, with a comment against narrowing it. The rewrite has no `last`, so later rules run.

**Cost.** Methods that S3 lacks get 403 from nginx. An operator limits methods with `if` instead.

**What remains.** A later rule sees the rewritten `$uri`. nginx selects a location only by the path, so the SDK's rule must change it.

An earlier `break` ends the location's rules before the SDK's. An independent test lost a write that way in three of three runs, with the rule at the position that the file then recommended,
and in neither of two with it in the `server` block. The file and the manual now recommend only that block, whose rules run before a location is selected.

**Tests.** `TestNginxRefusesToStartWithAnAddedLimitExcept`, `TestAppendedMethodRuleOfNginxAppliesToTheSDKForCpp` and `TestServerRulesOfNginxApplyToTheSDKForCppAndKeepItsRule` in `test/process`.
`known_nginx_rule_test.go` shows both remaining cases.
