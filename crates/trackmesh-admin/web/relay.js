// The page of one relay. Each module fills its own panels.

import "./overview.js";
import "./links.js";
import "./sessions.js";
import "./tracks.js";
