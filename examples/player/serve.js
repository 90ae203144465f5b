// Usage: node serve.js [PORT]    Serves the player on loopback, by default on port 8080.

import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";

import { build } from "esbuild";

const port = Number(process.argv[2] ?? 8080);
if (!Number.isInteger(port) || port < 0 || port > 65535) {
  console.error(`PORT is ${JSON.stringify(process.argv[2])}, and must be from 0 to 65535`);
  process.exit(2);
}
const bundle = await build({ entryPoints: [join(import.meta.dirname, "src/page.js")], bundle: true, format: "esm", write: false });
const files = new Map([
  ["/", ["text/html", readFileSync(join(import.meta.dirname, "index.html"))]],
  ["/page.js", ["text/javascript", bundle.outputFiles[0].contents]],
]);
const server = createServer((request, response) => {
  const [type, body] = files.get(request.url.split("?")[0]) ?? ["text/plain"];
  response.writeHead(body ? 200 : 404, { "content-type": `${type}; charset=utf-8` }).end(body);
});
server.listen(port, "127.0.0.1", () => console.log(`Serving the player at http://127.0.0.1:${server.address().port}/`));
