import { useContext, useEffect, useState } from "preact/hooks";

import { SessionContext } from "../shared/resource.js";

/** An image element cannot send the token, so `path` is fetched. Returns undefined until then, or if there is no image. */
export function useImageUrl(path?: string): string | undefined {
  const { fleet } = useContext(SessionContext);
  const [image, setImage] = useState<{ path: string; url?: string }>();
  useEffect(() => {
    if (path) {
      const request = fleet.callApi<Blob>(path, { readBody: (response) => response.blob() });
      const objectUrl = request.then((blob) => URL.createObjectURL(blob)).catch(() => undefined);
      let isCurrent = true;
      void objectUrl.then((url) => isCurrent && setImage({ path, url }));
      return () => {
        isCurrent = false;
        void objectUrl.then((url) => url && URL.revokeObjectURL(url));
      };
    }
  }, [fleet, path]);
  return image?.path === path ? image?.url : undefined;
}
