# HTTP targets in absolute form gave 404

An independent test of earlier leads sent `GET http://host/v1/status`, which RFC 9112 requires a server to accept. The gateway split the whole target into path segments.

`RequestTarget.convertToOriginForm` now removes the scheme and authority when the request's head arrives. The authority replaces the `Host` header, as the RFC says, so the check against DNS rebinding sees it.

`HttpProtocolTest.acceptsATargetInAbsoluteFormAndChecksItsAuthority` failed before the fix. A target that starts with a slash costs one comparison.
