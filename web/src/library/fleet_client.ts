import { callApi, PlayheadError, sleepFor, type ApiRequest, type Film } from "./api.js";

/** A bearer token, or a function that returns a current one. */
export type TokenSource = string | (() => string | Promise<string>);

export type Role = "viewer" | "admin";

/** A host that takes longer for a request that is never held has failed. */
export const UNHELD_REQUEST_TIMEOUT_MS = 4000;
const MAX_ATTEMPT_COUNT = 3;
const HEALTH_CHECK_INTERVAL_MS = 500;
const HEALTH_CHECK_TIMEOUT_MS = 2000;

/** The answer depends on no other host, and is never held. */
export function isHostAnswering(serverUrl: string): Promise<boolean> {
  return callApi(`${serverUrl}/healthz`, { timeoutMs: HEALTH_CHECK_TIMEOUT_MS }).then(
    () => true,
    () => false,
  );
}

/** A held request cannot tell a hung host from slow work, so it is given up when its host fails a health check. */
async function callMonitoredApi<Reply>(serverUrl: string, path: string, request: ApiRequest): Promise<Reply> {
  const controller = new AbortController();
  const checkHost = async (): Promise<void> => {
    do {
      await sleepFor(HEALTH_CHECK_INTERVAL_MS);
    } while (!controller.signal.aborted && (await isHostAnswering(serverUrl)));
    controller.abort(`${serverUrl} does not answer`);
  };
  void checkHost();
  return callApi<Reply>(serverUrl + path, { ...request, controller }).finally(() => controller.abort());
}

/** Calls the routes that any host serves. It stays with one host until that fails, and then moves to the next. */
export class FleetClient {
  readonly #token: TokenSource;
  #serverUrls: string[];

  constructor(serverUrls: string | string[], token: TokenSource) {
    this.#serverUrls = [serverUrls].flat();
    this.#token = token;
  }

  /** The host that is in use comes first. */
  listServerUrls(): string[] {
    return this.#serverUrls;
  }

  addServerUrls(urls: string[]): void {
    this.#serverUrls = [...new Set([...this.#serverUrls, ...urls])];
  }

  /** Learns of other hosts, and returns the role of the token. */
  async discoverServers(): Promise<Role> {
    const request = { timeoutMs: UNHELD_REQUEST_TIMEOUT_MS };
    const reply = await this.callApi<{ role: Role; server_urls: string[] }>("/v1/servers", request);
    this.addServerUrls(reply.server_urls);
    return reply.role;
  }

  /** Repeats a request that gets a retryable error at the next hosts, and throws the last error that a host sent. */
  async callApi<Reply>(path: string, request: ApiRequest = {}): Promise<Reply> {
    const token = typeof this.#token === "string" ? this.#token : await this.#token();
    let answer: unknown;
    for (let attemptCount = 1; ; attemptCount += 1) {
      const [serverUrl] = this.#serverUrls;
      const isLastAttempt = (): boolean => attemptCount >= Math.min(this.#serverUrls.length, MAX_ATTEMPT_COUNT);
      try {
        // On a link that is too slow for the health check, the last attempt still succeeds.
        return await (isLastAttempt()
          ? callApi<Reply>(serverUrl + path, { ...request, token })
          : callMonitoredApi<Reply>(serverUrl, path, { ...request, token }));
      } catch (error) {
        if (!PlayheadError.from(error).body.retryable) {
          throw error;
        }
        answer = PlayheadError.from(error).code === "network_error" ? answer : error;
        this.#serverUrls = [...this.#serverUrls.filter((url) => url !== serverUrl), serverUrl];
        if (isLastAttempt()) {
          throw PlayheadError.from(answer ?? error);
        }
      }
    }
  }
}

export function getFilmPath(filmId: string): string {
  return `/v1/films/${encodeURIComponent(filmId)}`;
}

export function fetchFilm(serverUrl: string | string[], token: TokenSource, filmId: string): Promise<Film> {
  return new FleetClient(serverUrl, token).callApi<Film>(getFilmPath(filmId));
}
