import { ArrowLeft } from "lucide-preact";
import type { JSX } from "preact";
import { useContext, useState } from "preact/hooks";

import type { PlayheadError } from "../../library/api.js";
import { SessionContext, useAction, useResource } from "../shared/resource.js";
import { ErrorMessage } from "../shared/shell.js";
import { getDisplayName } from "../shared/sign_in.js";
import { describeError } from "./messages.js";
import "./devices.css";

const DEVICES_PATH = "/v1/me/devices";
const REFRESH_INTERVAL_MS = 5000;

interface Device {
  device_id: string;
  name: string;
  kind: "browser" | "player";
  created_at_s: number;
}

interface PlayerUrls {
  url: string;
  webdav_url: string;
  manifest_url: string;
  playlist_url: string;
}

const URL_LABELS: [keyof PlayerUrls, string][] = [
  ["url", "Infuse and other WebDAV apps"],
  ["webdav_url", "Kodi: add a video source"],
  ["manifest_url", "Stremio: add an add-on"],
  ["playlist_url", "VLC: open a network stream"],
];

const LIMIT_TEXTS: Partial<Record<string, string>> = {
  too_many_devices: "You have too many devices. Remove one first.",
  too_many_removals:
    "You have removed 30 devices within 30 days, so you cannot add one until some of that time has passed.",
  too_many_wrong_codes: "There were too many wrong codes. Try again in ten minutes.",
};

/** Lets the fleet recognize a request that FleetClient repeats at another host. */
function generateRequestId(): string {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/** The general texts for these codes speak of films. */
function DeviceError({ error, texts }: { error?: PlayheadError; texts: Partial<Record<string, string>> }): JSX.Element {
  const forbidden = "This sign-in cannot change your devices. Use the link that the club sent you.";
  const catalogue_unavailable = "The club’s servers are being upgraded. Try again later.";
  const text =
    LIMIT_TEXTS[error?.body.reason ?? ""] ?? { forbidden, catalogue_unavailable, ...texts }[error?.code ?? ""];
  return <ErrorMessage message={text ?? describeError(error)} />;
}

/** A code from a link is never approved without a press, because anyone can send such a link. */
function ApprovalForm({ linkedCode, onChange }: { linkedCode: string; onChange: () => void }): JSX.Element {
  const { token } = useContext(SessionContext);
  const [code, setCode] = useState(linkedCode);
  const [device, setDevice] = useState<Device>();
  const action = useAction();
  const approveCode = (event: Event): void => {
    event.preventDefault();
    setDevice(undefined);
    action.run(async (fleet) => {
      setDevice(
        await fleet.callApi<Device>("/v1/pairings/approve", {
          method: "POST",
          body: { code, request_id: generateRequestId() },
        }),
      );
      setCode("");
      onChange();
    });
  };
  const texts = {
    not_found: "That code is wrong, has expired or has been used.",
    limit_exceeded: "There were too many wrong codes, or you have too many devices. Remove one, or try again later.",
  };
  return (
    <form class="panel device-form" onSubmit={approveCode}>
      <h2>Sign in a TV</h2>
      <label for="pairing-code" class="muted">
        Enter the code that your own TV shows. It can then watch as <bdi>{getDisplayName(token)}</bdi>.
      </label>
      <input
        id="pairing-code"
        required
        autocomplete="off"
        autocapitalize="characters"
        value={code}
        onInput={(event) => setCode(event.currentTarget.value)}
      />
      <DeviceError error={action.error} texts={texts} />
      {device && (
        <p role="status">
          <bdi>{device.name}</bdi> is signed in.
        </p>
      )}
      <button class="primary" disabled={action.isRunning}>
        Sign in the TV
      </button>
    </form>
  );
}

function PlayerForm({ onChange }: { onChange: () => void }): JSX.Element {
  const [name, setName] = useState("");
  const [rendition, setRendition] = useState("original");
  const [urls, setUrls] = useState<PlayerUrls>();
  const action = useAction();
  const addPlayer = (event: Event): void => {
    event.preventDefault();
    action.run(async (fleet) => {
      setUrls(
        await fleet.callApi<PlayerUrls>(DEVICES_PATH, {
          method: "POST",
          body: { name, rendition, request_id: generateRequestId() },
        }),
      );
      setName("");
      onChange();
    });
  };
  return (
    <form class="panel device-form" onSubmit={addPlayer}>
      <h2>Add Kodi, Stremio, Infuse or VLC</h2>
      <input
        aria-label="Name of the device"
        placeholder="Name, such as Living room"
        required
        value={name}
        onInput={(event) => setName(event.currentTarget.value)}
      />
      <select aria-label="Quality" value={rendition} onChange={(event) => setRendition(event.currentTarget.value)}>
        <option value="original">The films’ own files</option>
        <option value="auto">Streams with automatic quality</option>
        <option value="720p">Streams in 720p, for a slow connection</option>
      </select>
      <DeviceError error={action.error} texts={{ limit_exceeded: "You cannot add another device now." }} />
      <button class="primary" disabled={action.isRunning}>
        Get its address
      </button>
      {urls && <p class="muted">These are shown only now. Anyone who has one can watch as you.</p>}
      {urls &&
        URL_LABELS.map(([key, label]) => (
          <label key={key} class="muted">
            {label}
            <input name={key} readOnly value={urls[key]} onFocus={(event) => event.currentTarget.select()} />
          </label>
        ))}
    </form>
  );
}

function DeviceRow({ device, onChange }: { device: Device; onChange: () => void }): JSX.Element {
  const action = useAction();
  const removeDevice = (): void =>
    action.run((fleet) => fleet.callApi(`${DEVICES_PATH}/${device.device_id}`, { method: "DELETE" }).then(onChange));
  return (
    <li class="toolbar">
      <div>
        <h3 dir="auto">{device.name}</h3>
        <p class="muted">Added on {new Date(1000 * device.created_at_s).toLocaleDateString()}</p>
        <DeviceError error={action.error} texts={{ not_found: "This device has been removed." }} />
      </div>
      <button
        aria-label={`Remove ${device.name}`}
        disabled={action.isRunning}
        onClick={() => confirm(`Remove ${device.name}? It stops playing and is signed out.`) && removeDevice()}
      >
        Remove
      </button>
    </li>
  );
}

export function DevicesPage({ listUrl, linkedCode }: { listUrl: string; linkedCode: string }): JSX.Element {
  const { value, error, reload } = useResource<{ devices: Device[] }>(DEVICES_PATH, REFRESH_INTERVAL_MS);
  return (
    <>
      <div class="toolbar">
        <h1>Devices</h1>
        <a class="button quiet" href={listUrl}>
          <ArrowLeft size={16} /> All films
        </a>
      </div>
      <p class="muted">If a device stops working, open the club’s link on your phone or computer again.</p>
      <DeviceError error={error} texts={{}} />
      <div class="device-forms">
        <ApprovalForm key={linkedCode} linkedCode={linkedCode} onChange={reload} />
        <PlayerForm onChange={reload} />
      </div>
      {value && value.devices.length > 0 && (
        <ul class="panel device-list" aria-label="Your devices">
          {value.devices.map((device) => (
            <DeviceRow key={device.device_id} device={device} onChange={reload} />
          ))}
        </ul>
      )}
    </>
  );
}
