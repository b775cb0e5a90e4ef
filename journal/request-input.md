# What a request brings

**Problem.** The public was one source, usually `[]`, so all that a browser sent was public until a handler entered a route or stored it. An independent tester (a model) posted an invalid telephone to PetClinic
while enforcing, and Spring's validation logged it whole. The documented cure, `enter` in the handler, runs after binding and validation. [The bug](bugs/input-public-until-written.md) had been given up, as a check
at a send cannot know what is stored later. That was the wrong question: the policy can say what a path takes, and the mesh can insist that it does.

## What a path with no source gets

| Option | Verdict |
| --- | --- |
| Public, with sources for those who want them | A renamed endpoint or a changed method drops its label in silence. |
| Public if it has no query and no body | It breaks fewer programs, but `GET /v2/by-faith/sikh` has neither. |
| Every category | The request goes on, and its first write closes a table for good. That is worse than an error, and is met later. Only an observing service does this, as it must refuse nothing. |
| **Blocked** | The same as `enter` for a route with no source. It breaks every edge once, and `"route:/**": []` is the one line that owners can approve to keep the old behaviour. |

The audit cannot have the path, which may be data. So the Spring starter lists its mappings that lack a source, which are code, and `policy init --openapi` drafts the lines.
Callers with a `plain` certificate need no listed path: somebody gave that one program a source.

## Paths

A request gets the join of all that match, so no order of rules and no narrower line can take a label away. Each way in which a framework can read a request differently from the filter adds labels:

- Tomcat maps the normalised path, and Spring matches the one that was sent. `/calls/555/../../static/a` is under `/static` for one and under `/calls` for the other, so both are matched, and both must be listed.
- `_method` can be in a form, which is not read for it. So each POST has the sources of all methods at its path.
- Forwards, includes, asynchronous dispatches and rewrites are matched again.

An independent tester (a model) found nine holes in the first version within 15 minutes. The worst three:

- Only callers with no enforcer got the sources, as the others bring a label. But a gateway that lists `/api/**` as public brings a wrong one, and that is PetClinic's own shape. Now every caller gets them.
- Any segment with a star matched every segment, which I took for the safe side. It is for labels, but `/**/*.css: []` then listed every path.
- A page's address comes back as the `Referer` of its pictures, and so reached the access log. It is matched too.

## Fields

| Option | Verdict |
| --- | --- |
| Raise the zone when the application reads the field | It misses code that unwraps the request, and a service that may not have the field has begun to run. |
| Have Tomcat parse the form first | That fixes the encoding before the application sets it, and takes the body from those who read it raw. |
| Tomcat's replay of a body, as for form logins | From reading only: it replaces the last input filter, which is what finds the end of a pipelined request. Not built. |
| **Read up to 1 MB first, and serve it from memory** | Code that unwraps the request finds no body, and so no unlabelled value. |

A first draft compared only keys. A JSON Patch has the name in a value, as has GraphQL, so every word counts. A text that happens to say "telephone" is labelled for nothing, which is the safe side.
What cannot be searched has every field. Nothing is read at a path with no field's source.
