/** Credentials, roles, the cluster secret and the audit log; see {@code docs/operate/security.md}. */
@NullMarked
package com.nivaro.velocity.server.security;

import org.jspecify.annotations.NullMarked;
