import Hls, { LoadStats } from "hls.js";
import type { HlsConfig, Loader, LoaderCallbacks, LoaderConfiguration, LoaderContext } from "hls.js";

/** Resolves with undefined to make hls.js select its next segment again. It must not reject. */
export type ResourceFetcher = (context: LoaderContext, signal: AbortSignal) => Promise<ArrayBuffer | undefined>;

/**
 * Returns the configuration of an hls.js loader that never reports an error, to which hls.js would react by changing
 * the rendition or skipping the segment. A superseded request is reported as a timeout that is retried at once.
 */
export function createLoaderConfig(fetchResource: ResourceFetcher): Partial<HlsConfig> {
  const timeoutRetry = { maxNumRetry: Infinity, retryDelayMs: 0, maxRetryDelayMs: 0, backoff: "linear" } as const;
  return {
    loader: createLoaderClass(fetchResource),
    fragLoadPolicy: { default: { ...Hls.DefaultConfig.fragLoadPolicy.default, timeoutRetry } },
  };
}

function createLoaderClass(fetchResource: ResourceFetcher): HlsConfig["loader"] {
  return class implements Loader<LoaderContext> {
    context: LoaderContext | null = null;
    stats = new LoadStats();
    readonly #request = new AbortController();

    load(context: LoaderContext, _config: LoaderConfiguration, callbacks: LoaderCallbacks<LoaderContext>): void {
      const { signal } = this.#request;
      this.context = context;
      this.stats.loading.start = performance.now();
      void fetchResource(context, signal).then((body) => {
        if (signal.aborted) {
          return;
        }
        if (!body) {
          callbacks.onTimeout(this.stats, context, null);
          return;
        }
        this.stats.loading.first = this.stats.loading.end = performance.now();
        this.stats.loaded = this.stats.total = body.byteLength;
        const data = context.responseType === "arraybuffer" ? body : new TextDecoder().decode(body);
        callbacks.onProgress?.(this.stats, context, data, null);
        callbacks.onSuccess({ url: context.url, data, code: 200 }, this.stats, context, null);
      });
    }

    /** onAbort is not called: for an init segment, its handler in hls.js 1.7 aborts the next request and then hangs. */
    abort(): void {
      this.#request.abort();
    }

    destroy(): void {
      this.abort();
    }
  };
}
