package dev.pmesh.policy;

import java.util.List;

/**
 * Why a flow got its verdict.
 *
 * @param rule the deciding rule's place in the policy, such as {@code categories/profile.religion};
 *     {@link Policy#rule} finds it again
 * @param text one sentence, which names categories and purposes but never data
 * @param line the rule's line in the policy's text, or 0 if it has none
 * @param owner who owns the rule, or empty
 * @param categories every category of the label that stands in the way, sorted
 */
public record Reason(String rule, String text, int line, String owner, List<String> categories) {
  static final String UNKNOWN_ID = "unknown-id";
  static final String UNKNOWN_DESTINATION = "unknown-destination";
  static final String DECLARED_PURPOSES = "declared-purposes";
}
