# S70: an IPv6 scope id passes the address filter

- **Found by** the core tester (a model).
- **Symptom:** A tracker that listed the peer `::1%1` made the host connect to etcd at `::1`.
- **Cause:** The filter compared addresses with their scope id, which the kernel ignores unless the address is
  link-local.
- **Fix:** `normalize_endpoint`, through which the addresses of peers and of the fleet pass, drops such a scope id.
- **Test:** `AddressFilter.AScopeIdHidesNoAddressOfTheFleet`.
- **Cost:** None.
