import type { JSX } from "preact";
import { useState } from "preact/hooks";

import { isHostAnswering, type FleetClient } from "../../library/fleet_client.js";
import { formatCount, formatTime } from "../shared/format.js";
import { usePagedList } from "../shared/paging.js";
import { useAction, useResource } from "../shared/resource.js";
import { ActionButton, ActionFailure, FailureMessage } from "./action_button.js";
import { useExpiringNotice } from "./outage.js";

const SIGN_IN_LINK_DAYS = 30;

interface Viewing {
  member: string;
  member_key: string;
  viewing_key: string;
  film: string;
  title: string;
  host: string;
  is_link: boolean;
  state: string;
  rendition: string;
  position_s: number;
  address_count: number;
  client_address: string;
  expires_at_s: number;
  is_shared: boolean;
}

interface ViewingList {
  viewings: Viewing[];
  total_count: number;
  unreachable_host_count: number;
}

interface RevocationList {
  revocations: { key: string; member: string; revoked_at_s: number }[];
  total_count: number;
  link_count: number;
}

interface Outcome {
  text: string;
  isConfirmed: boolean;
}

async function revokeAccess(fleet: FleetClient, body: object, text = ""): Promise<Outcome> {
  const { is_confirmed } = await fleet.callApi<{ is_confirmed: boolean }>("/v1/revocations", { method: "POST", body });
  return { text, isConfirmed: is_confirmed };
}

/** The fleet has no list of members, so only a member who is watching can reveal a mistyped name. */
async function warnOfSimilarMembers(fleet: FleetClient, name: string): Promise<string[]> {
  const { viewings } = await fleet.callApi<ViewingList>(`/v1/viewings?query=${encodeURIComponent(name)}`);
  return [...new Set(viewings.map(({ member }) => member))]
    .filter((member) => member !== name && member.localeCompare(name, "en", { sensitivity: "base" }) === 0)
    .map((member) => `“${member}” still has access.`);
}

async function revokeName(fleet: FleetClient, name: string): Promise<Outcome> {
  const { isConfirmed } = await revokeAccess(fleet, { member: name });
  const warnings = await warnOfSimilarMembers(fleet, name).catch(() => []);
  return { text: [`Revoked the member whose name is exactly “${name}”.`, ...warnings].join(" "), isConfirmed };
}

function OutcomeMessage({ outcome }: { outcome: Outcome }): JSX.Element | null {
  const isUnconfirmed = useExpiringNotice(outcome.isConfirmed ? undefined : outcome) !== undefined;
  return outcome.text || isUnconfirmed ? (
    <p role="status">
      {outcome.text}
      {isUnconfirmed &&
        " The revocation is in effect and spreads between the hosts, but etcd has not stored it yet. The hosts store it once etcd is back."}
    </p>
  ) : null;
}

/** Tells a member's viewings apart. The key's end is the one that `playhead viewers` prints. */
function identifyViewing({ client_address, viewing_key }: Viewing): string {
  return `key …${viewing_key.slice(-6)}${client_address && ` from ${client_address}`}`;
}

function confirmRevocation(member: string): boolean {
  return confirm(`End every token, viewing and link of ${member ? `“${member}”` : "this unnamed member"}?`);
}

function ViewingRow({ viewing, onRevoked }: { viewing: Viewing; onRevoked: (outcome: Outcome) => void }): JSX.Element {
  const { member, member_key, viewing_key, film, title, is_link, state, rendition, position_s, is_shared } = viewing;
  const revokeMember = async (fleet: FleetClient): Promise<unknown> =>
    confirmRevocation(member) && revokeAccess(fleet, member ? { member } : { key: member_key }).then(onRevoked);
  const revokeViewing = async (fleet: FleetClient): Promise<unknown> =>
    confirm(
      `End the ${is_link ? "link" : "viewing"} of ${member ? `“${member}”` : "an unnamed member"} for “${title}” (${identifyViewing(viewing)})?`,
    ) && revokeAccess(fleet, { key: viewing_key }).then(onRevoked);
  return (
    <li class={`row ${is_shared ? "warning" : "info"}`}>
      <span class="badge">{is_shared ? "Shared link" : is_link ? "Link" : "Player"}</span>
      <div>
        <p>
          {member ? <bdi class="member">{member}</bdi> : <span class="muted">An unnamed member</span>}
          <span class="muted"> · </span>
          <a href={`#view=library&film=${film}`}>
            <bdi>{title}</bdi>
          </a>
        </p>
        <p class="muted cause">
          {state} at {formatTime(position_s)} in {rendition} · {identifyViewing(viewing)}
          {is_link &&
            viewing.expires_at_s > 0 &&
            ` · valid until ${new Date(1000 * viewing.expires_at_s).toLocaleString()}`}
          {viewing.address_count > 1 && ` · used from ${viewing.address_count} addresses`}
        </p>
      </div>
      <div class="button-row actions">
        <ActionButton label={is_link ? "End link" : "End viewing"} callApi={revokeViewing} />
        <ActionButton label="Revoke member" callApi={revokeMember} />
      </div>
    </li>
  );
}

async function makeSignInLink(fleet: FleetClient, member: string): Promise<string> {
  const body = { member, lifetime_s: SIGN_IN_LINK_DAYS * 86_400 };
  const { token } = await fleet.callApi<{ token: string }>("/v1/tokens", { method: "POST", body });
  const ownUrl = location.origin + location.pathname.replace(/\/operator[^/]*\/?$/, "");
  return `${(await isHostAnswering(ownUrl)) ? ownUrl : fleet.listServerUrls()[0]}/#token=${token}`;
}

function SignInLink({ member, url }: { member: string; url: string }): JSX.Element {
  return (
    <label class="sign-in-link">
      <span class="muted">
        Send <bdi>{member}</bdi> this sign-in link. It works for {SIGN_IN_LINK_DAYS} days.
      </span>
      <input readOnly value={url} onFocus={(event) => event.currentTarget.select()} />
    </label>
  );
}

interface AccessFormProps {
  result?: JSX.Element;
  setResult: (result?: JSX.Element) => void;
  onRevoked: (outcome: Outcome) => void;
}

function AccessForm({ result, setResult, onRevoked }: AccessFormProps): JSX.Element {
  const { isRunning, error, run } = useAction();
  const [text, setText] = useState("");
  const subject = text.trim();
  const isLink = /\/v1\/viewings\/|\/d\/\w{16}([/?#]|$)/.test(subject);
  const revokeSubject = (): void => {
    setResult(undefined);
    if (isLink || confirmRevocation(subject)) {
      run(async (fleet) => {
        onRevoked(
          await (isLink ? revokeAccess(fleet, { link: subject }, "The link has ended.") : revokeName(fleet, subject)),
        );
        setText("");
      });
    }
  };
  // Enter submits the form, so that is the action which takes nothing away.
  const admitMember = (event: Event): void => {
    event.preventDefault();
    run(async (fleet) => setResult(<SignInLink member={subject} url={await makeSignInLink(fleet, subject)} />));
  };
  return (
    <form class="inline-form" aria-label="Access" onSubmit={admitMember}>
      <input
        placeholder="A member’s name, or a link"
        aria-label="Member or link"
        value={text}
        onInput={(event) => setText(event.currentTarget.value)}
      />
      <button disabled={isRunning || !subject || isLink}>Make a sign-in link</button>
      <button type="button" disabled={isRunning || !subject} onClick={revokeSubject}>
        Revoke
      </button>
      <ActionFailure error={error} />
      {result}
    </form>
  );
}

function RevokedMemberRow({ member, revoked_at_s }: RevocationList["revocations"][number]): JSX.Element {
  const [url, setUrl] = useState("");
  return (
    <li class="row info">
      <span class="badge">Old tokens</span>
      <div>
        {member ? <bdi class="member">{member}</bdi> : <span class="muted">An unnamed member</span>}
        <p class="muted cause">
          Tokens and links from before {new Date(1000 * revoked_at_s).toLocaleString()} are void
        </p>
        {url && <SignInLink member={member} url={url} />}
      </div>
      {member && <ActionButton label="Admit again" callApi={(fleet) => makeSignInLink(fleet, member).then(setUrl)} />}
    </li>
  );
}

export function MembersView(): JSX.Element {
  // The fleet lists only its first viewings, so the pager is not used.
  const list = usePagedList<ViewingList>("/v1/viewings", "Search members and films", 2000);
  const revoked = useResource<RevocationList>(`/v1/revocations?query=${encodeURIComponent(list.query)}`, 5000);
  // An outcome outlasts the row that caused it, and replaces a sign-in link that may now be void.
  const [result, setResult] = useState<JSX.Element>();
  const showOutcome = (outcome: Outcome): void => {
    setResult(<OutcomeMessage outcome={outcome} />);
    [list, revoked].forEach(({ reload }) => reload());
  };
  const { viewings = [], total_count = 0, unreachable_host_count = 0 } = list.value ?? {};
  const { revocations = [], link_count = 0, total_count: revokedCount = 0 } = revoked.value ?? {};
  return (
    <>
      <AccessForm result={result} setResult={setResult} onRevoked={showOutcome} />
      <div class="toolbar">
        <h2>{list.value && formatCount(total_count, list.query ? "matching viewing" : "viewing")}</h2>
        {list.searchField}
      </div>
      <FailureMessage error={list.error ?? revoked.error} />
      <ul class="panel rows" aria-label="Viewings">
        {viewings.map((viewing) => (
          <ViewingRow key={viewing.viewing_key + viewing.host} viewing={viewing} onRevoked={showOutcome} />
        ))}
        {list.value && total_count === 0 && (
          <li class="muted">{list.query ? "No viewing matches." : "Nobody is watching."}</li>
        )}
        {total_count > viewings.length && (
          <li class="muted">and {total_count - viewings.length} more; search to find them</li>
        )}
        {unreachable_host_count > 0 && (
          <li class="error">{formatCount(unreachable_host_count, "host")} did not answer.</li>
        )}
      </ul>
      {revokedCount + link_count > 0 && (
        <h2>
          {formatCount(revokedCount, "member")} and {formatCount(link_count, "link")} revoked
        </h2>
      )}
      {revokedCount > 0 && (
        <ul class="panel rows" aria-label="Revoked members">
          {revocations.map((revocation) => (
            <RevokedMemberRow {...revocation} key={`${revocation.key} ${revocation.revoked_at_s}`} />
          ))}
          {revokedCount > revocations.length && (
            <li class="muted">and {revokedCount - revocations.length} more; search to find them</li>
          )}
        </ul>
      )}
    </>
  );
}
