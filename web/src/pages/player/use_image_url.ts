import { useContext, useEffect, useState } from "preact/hooks";

import { SessionContext } from "../shared/resource.js";

/**
 * An image element cannot send the token, so `path` is fetched, after a failure again every `retryIntervalMs`. Returns
 * undefined until then, or if there is no image.
 */
export function useImageUrl(path?: string, retryIntervalMs?: number): string | undefined {
  const { fleet } = useContext(SessionContext);
  const [image, setImage] = useState<{ path: string; url: string }>();
  useEffect(() => {
    let isCurrent = true;
    let url = "";
    const fetchImage = async (): Promise<void> => {
      if (!path || !isCurrent) {
        return;
      }
      const blob = await fleet.callApi<Blob>(path, { readBody: (response) => response.blob() }).catch(() => undefined);
      applyReply(path, blob);
    };
    const applyReply = (fetchedPath: string, blob?: Blob): void => {
      if (blob && isCurrent) {
        url = URL.createObjectURL(blob);
        setImage({ path: fetchedPath, url });
      } else if (retryIntervalMs) {
        setTimeout(() => void fetchImage(), retryIntervalMs);
      }
    };
    void fetchImage();
    return () => {
      isCurrent = false;
      URL.revokeObjectURL(url);
      setImage(undefined);
    };
  }, [fleet, path]);
  return image?.path === path ? image?.url : undefined;
}
