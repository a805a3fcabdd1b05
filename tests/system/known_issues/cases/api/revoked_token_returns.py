"""A token that was issued before a revocation, and that it has ended, must stay ended.

The issuing site's clock is 75 s ahead, so the token's iat is in the future. --control uses the true time.
"""

import time

from access_lab import Host, IS_CONTROL, report_result, send_request, sign_token

host = Host()
issued_at = time.time() + (0 if IS_CONTROL else 75)
token = sign_token(
    host.create_token("viewer", "--print-key"), {"sub": "ada", "iat": issued_at, "exp": issued_at + 3600}
)
codes = [send_request("GET", host.url + "/v1/films", token=token).status]
assert host.call_admin("POST", "/v1/revocations", {"member": "ada"}).status == 200
for delay_s in (1, 20):
    time.sleep(delay_s)
    codes.append(send_request("GET", host.url + "/v1/films", token=token).status)
report_result(
    codes[1:] != [401, 200], "a refused token stays refused", f"{codes} before, 1 s after and 21 s after the revocation"
)
