import { createContext } from "preact";
import { useContext, useEffect, useState } from "preact/hooks";

/** Long enough to read a message. */
const DISPLAY_DURATION_MS = 10_000;

/** Whether no host answers, or etcd is unavailable. */
export const OutageContext = createContext(false);

/** Returns `notice` until it has been shown for DISPLAY_DURATION_MS without an outage, which may be its cause. */
export function useExpiringNotice<Notice>(notice: Notice | undefined): Notice | undefined {
  const hasOutage = useContext(OutageContext);
  const [expired, setExpired] = useState<Notice>();
  useEffect(() => {
    const timer = notice && !hasOutage ? setTimeout(() => setExpired(notice), DISPLAY_DURATION_MS) : undefined;
    return () => clearTimeout(timer);
  }, [notice, hasOutage]);
  return notice === expired ? undefined : notice;
}
