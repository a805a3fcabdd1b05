/** An ESLint rule against built-in globals and members that the oldest supported Chromium lacks, by MDN's data. */
import compatibilityData from "@mdn/browser-compat-data" with { type: "json" };

/** Returns the names of a type and its base types, as MDN's data has them. */
function listTypeNames(type) {
  const names = type.isUnionOrIntersection() ? type.types.flatMap(listTypeNames) : [type.symbol?.name ?? ""];
  const baseNames = ((type.target ?? type).getBaseTypes() ?? []).flatMap(listTypeNames);
  return [...names.map((name) => name.replace(/^Readonly|Constructor$/, "")), ...baseNames];
}

function getFirstVersion(feature) {
  const statements = [feature?.__compat?.support.chrome ?? []].flat();
  const version = statements.find(({ prefix, alternative_name }) => !prefix && !alternative_name)?.version_added;
  return version === false ? Infinity : Number(String(version ?? 0).replace("≤", ""));
}

export default {
  meta: { schema: [{ type: "object" }] },
  create(context) {
    const [{ chromiumVersion, allowedFeatures }] = context.options;
    const services = context.sourceCode.parserServices;
    const checker = services.program.getTypeChecker();
    const { api, javascript } = compatibilityData;
    const checkFeature = (node, name, feature) => {
      if (getFirstVersion(feature) > chromiumVersion && !allowedFeatures.includes(name)) {
        context.report({ node, message: `Chromium ${chromiumVersion} lacks ${name}` });
      }
    };
    const checkMember = (node, objectNode, memberName) => {
      const type = checker.getApparentType(services.getTypeAtLocation(objectNode).getNonNullableType());
      for (const typeName of new Set(listTypeNames(type))) {
        const members = api[typeName] ?? javascript.builtins[typeName];
        checkFeature(node, `${typeName}.${memberName}`, members?.[memberName] ?? members?.[`${memberName}_static`]);
      }
    };
    return {
      "MemberExpression[computed=false]": (node) => checkMember(node, node.object, node.property.name),
      "ObjectPattern > Property[computed=false]": (node) => checkMember(node, node.parent, node.key.name),
      "CallExpression > Identifier.callee, NewExpression > Identifier.callee": (node) =>
        checkFeature(node, node.name, api[node.name] ?? javascript.builtins[node.name]),
    };
  },
};
