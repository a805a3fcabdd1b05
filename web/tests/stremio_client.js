// Uses the add-on at the URL in the first argument through Stremio's own client library, and prints what it finds.
import client from "stremio-addon-client";

const [manifestUrl, search] = process.argv.slice(2);
// It rejects a manifest that Stremio's linter does not accept.
const { addon } = await client.detectFromURL(manifestUrl);

async function getResource(resource, type, id, extra = {}) {
  if (!addon.isSupported(resource, type, id)) {
    throw new Error(`the manifest does not declare ${resource} for ${type} ${id}`);
  }
  return addon.get(resource, type, id, extra);
}

const catalogs = {};
for (const { type, id } of addon.manifest.catalogs) {
  catalogs[`${type}/${id}`] = (await getResource("catalog", type, id)).metas.map((meta) => meta.name);
}
const [found] = (await getResource("catalog", "series", "all", { search })).metas;
const { meta } = await getResource("meta", found.type, found.id);
const { streams } = await getResource("stream", meta.type, meta.videos[0].id);
console.log(JSON.stringify({ catalogs, meta, streams }));
