import { useEffect, useRef, useState } from "preact/hooks";

/** Calls the latest `listener` without subscribing again on each render. Listeners of `document` run before others. */
export function useWindowEvent<Name extends keyof WindowEventMap>(
  name: Name,
  listener: (event: WindowEventMap[Name]) => void,
  target: EventTarget = window,
): void {
  const latest = useRef(listener);
  latest.current = listener;
  useEffect(() => {
    const subscription = new AbortController();
    target.addEventListener(name, (event) => latest.current(event as WindowEventMap[Name]), {
      signal: subscription.signal,
    });
    return () => subscription.abort();
  }, [name]);
}

/** Returns the parameters in the URL fragment, which browsers never send to a server. */
export function useFragment(): URLSearchParams {
  const [, setChangeCount] = useState(0);
  useWindowEvent("hashchange", () => setChangeCount((count) => count + 1));
  const fragment = new URLSearchParams(location.hash.slice(1));
  // A link from a message may be followed by a bracket, a quote or a full stop, and a token also preceded by one.
  for (const name of ["token", "film"]) {
    const identifier = /[\w-]+(\.[\w-]+)*/.exec(fragment.get(name) ?? "");
    if (identifier) {
      fragment.set(name, identifier[0]);
    }
  }
  return fragment;
}

/** Changes parameters of the fragment without adding to the browser's history. An empty value removes one. */
export function updateFragment(changes: Record<string, string>): void {
  const parameters = { ...Object.fromEntries(new URLSearchParams(location.hash.slice(1))), ...changes };
  const fragment = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  history.replaceState(null, "", `#${fragment.toString()}`);
  dispatchEvent(new HashChangeEvent("hashchange"));
}
