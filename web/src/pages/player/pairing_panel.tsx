import type { JSX } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { renderSVG } from "uqr";

import { callApi, PlayheadError, retryRequest } from "../../library/api.js";
import { ErrorMessage } from "../shared/shell.js";
import { SERVER_URL } from "../shared/sign_in.js";
import { describeError } from "./messages.js";
import "./devices.css";

const DEVICE_NAMES: [RegExp, string][] = [
  [/Web0S|webOS/, "LG TV"],
  [/Tizen/, "Samsung TV"],
  [/TV|AFT\w/, "TV"],
  [/Mobile/, "Phone"],
];

/** Returns the token that a member approves. A code that expires is replaced. `onRefusal` precedes each retry. */
async function pairDevice(
  onCode: (code: string) => void,
  onRefusal: (error: PlayheadError) => void,
  signal: AbortSignal,
): Promise<string | undefined> {
  const postPairing = <Reply,>(path: string, body: object): Promise<Reply | undefined> =>
    retryRequest(() => callApi<Reply>(`${SERVER_URL}/v1/pairings${path}`, { method: "POST", body }), signal, onRefusal);
  const name = DEVICE_NAMES.find(([pattern]) => pattern.test(navigator.userAgent))?.[1] ?? "Browser";
  let pairing: { code: string; secret: string } | undefined;
  while (!signal.aborted) {
    pairing ??= await postPairing("", { name });
    onCode(pairing?.code ?? "");
    try {
      const reply = await postPairing<{ token?: string }>("/poll", { secret: pairing?.secret });
      if (reply?.token) {
        return reply.token;
      }
    } catch (error) {
      if (PlayheadError.from(error).code !== "not_found") {
        throw error;
      }
      pairing = undefined;
    }
  }
  return undefined;
}

function PairingCode({ onToken }: { onToken: (token: string) => void }): JSX.Element {
  const [code, setCode] = useState("");
  const [error, setError] = useState<PlayheadError>();
  useEffect(() => {
    const pairing = new AbortController();
    const showCode = (newCode: string): void => {
      setCode(newCode);
      setError(undefined);
    };
    pairDevice(showCode, setError, pairing.signal).then(
      (token) => token && !pairing.signal.aborted && onToken(token),
      (cause: unknown) => setError(PlayheadError.from(cause)),
    );
    return () => pairing.abort();
  }, []);
  const output = useRef<HTMLOutputElement>(null);
  useEffect(() => {
    output.current?.scrollIntoView({ block: "center" });
  }, [code]);
  if (error || !code) {
    return error ? <ErrorMessage message={describeError(error)} /> : <p class="muted">Getting a code…</p>;
  }
  const image = renderSVG(`${SERVER_URL}/#pair=${code}`, { border: 3 });
  return (
    <>
      <img class="qr-code" src={`data:image/svg+xml,${encodeURIComponent(image)}`} alt="QR code" />
      <p class="muted">On a phone or computer that is signed in, scan this, or open “Devices” and enter:</p>
      <output ref={output} class="pairing-code">
        {code}
      </output>
    </>
  );
}

/** Signs a TV in without typing a token. */
export function PairingPanel({ onToken }: { onToken: (token: string) => void }): JSX.Element {
  const [isStarted, setStarted] = useState(false);
  return (
    <div class="sign-in panel pairing">
      {isStarted ? (
        <PairingCode onToken={onToken} />
      ) : (
        <button data-initial-focus onClick={() => setStarted(true)}>
          On a TV? Sign in with a code
        </button>
      )}
    </div>
  );
}
